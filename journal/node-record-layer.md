# A record layer between nodes
