"""The state of the store members."""

from .processes import list_child_ids


def get_store_status(cluster, name):
    status, body = cluster.request_http(name, "GET", "/v1/status", timeout=1)
    return body if status == 200 else {}


def describe_stores(cluster):
    fields = ("state", "is_leader", "has_leader", "detail")
    return "\n".join(
        f"  {name}: "
        f"{ ({key: value for key, value in get_store_status(cluster, name).items() if key in fields}) }"
        for name in cluster.list_nodes("store")
    )


def find_store_leader(cluster):
    return next(
        (name for name in cluster.list_nodes("store") if get_store_status(cluster, name).get("is_leader")),
        None,
    )


def find_store_member(cluster, is_leader):
    return next(
        name
        for name in cluster.list_nodes("store")
        if cluster.get_metrics(name).get("store_is_leader") == is_leader
    )


def find_etcd_process_id(cluster, name):
    return list_child_ids(cluster.processes[name].pid)[0]
