"""Helpers for a deployment of several cells."""
import importlib
import itertools
import tomllib

import python_client_support  # noqa: F401 (It puts the Python client on the path.)

shards = importlib.import_module("privacy_relay.shards")


def list_cell_nodes(cluster, cell, role=None):
    return [node for node in cluster.nodes if node.cell == cell and role in (None, node.role)
            and node.role in ("store", "controller", "relay", "worker")]


def find_creator(cluster, cell, first_id):
    """Return the first creator from `first_id` on whose default cell is `cell`."""
    cell_ids = sorted({node.cell for node in cluster.nodes})
    return next(creator for creator in itertools.count(first_id)
                if shards.get_default_cell(shards.get_shard(creator), cell_ids) == cell)


def write_client_config(cluster, name, cells):
    """Return the path of a configuration whose cells 0, 1, ... have the controllers of `cells`."""
    config = tomllib.loads(cluster.config_path.read_text())
    tables = {0: config, **{table["id"]: table for table in config["cells"]}}
    text = f'key_directory = "{cluster.key_directory}"\n'
    for index, cell in enumerate(cells):
        text += f"[[cells]]\nid = {index}\n" if index else ""
        for controller in tables[cell]["controllers"]:
            text += (f'[[{"cells." if index else ""}controllers]]\naddress = "{controller["address"]}"\n'
                     f'http_address = "{controller["http_address"]}"\n')
        for store in tables[cell]["stores"]:
            text += f'[[{"cells." if index else ""}stores]]\n'
            text += "".join(f'{key} = "{address}"\n' for key, address in store.items())
    path = cluster.directory / f"{name}.toml"
    path.write_text(text)
    return path
