"""Patroni, with a fence: a server that has been replaced as primary cannot take the lead back.

    python fenced_patroni.py patroni.yml

Patroni keeps two keys in etcd. `leader` is the lock. `sync` names the servers that hold every confirmed commit, and
a standby writes itself there before it is promoted. But a server that still runs as a primary takes a free lock
without looking at `sync`, and the commits of its successor are then undone. So etcd is given two more conditions,
each in the same transaction as the write that it guards, where no pause can come between them:

- Only a server that `sync` names may take the lock.
- Only the holder of the lock may change `sync`.

It also allows a shorter lease than Patroni's least, 20 s, which would use two thirds of the time that a fail-over may
take. No commit depends on the lease: a primary that has lost it has no standby left to confirm one.
"""
import copy
import logging

from patroni.__main__ import main
from patroni.config import Config
from patroni.dcs import SyncState
from patroni.dcs.etcd3 import Etcd3Client, base64_decode, base64_encode
from patroni.version import __version__

# The fence knows the shape of this version's requests. With another, it could silently miss them.
PATRONI = "4.1.6"
NO_SUCH_REVISION = "-1"

unfenced_call = Etcd3Client.call_rpc
adjust_timeouts = Config._validate_and_adjust_timeouts


def allow_short_lease(config, settings):
    """Keeps a lease that is long enough for the leader to renew it, or else to step down."""
    wanted = int(settings.get("ttl", 0))
    adjust_timeouts(config, settings)
    if wanted >= int(settings.get("loop_wait", 10)) + 2 * int(settings.get("retry_timeout", 10)):
        settings["ttl"] = wanted


def fenced_call(client, method, fields, retry=None):
    if method == "/kv/txn":
        fields = copy.deepcopy(fields)
        # A leader whose lease is gone takes the lock anew in the `failure` branch of its renewal.
        for transaction in [fields] + [step["request_txn"] for step in fields.get("failure", [])]:
            transaction["compare"] += conditions(client, transaction, retry)
    return unfenced_call(client, method, fields, retry)


def conditions(client, transaction, retry):
    put = transaction["success"][0].get("request_put")
    if not put:
        return []
    folder, key = base64_decode(put["key"]).rsplit("/", 1)
    value = base64_decode(put["value"])
    if key == "leader" and transaction["compare"][0]["target"] == "CREATE":
        return [is_named(client, f"{folder}/sync", value, retry)]
    if key == "sync":
        writer = SyncState.from_node(None, value).leader
        return [{"key": base64_encode(f"{folder}/leader"), "target": "VALUE", "value": base64_encode(writer)}]
    return []


def is_named(client, path, name, retry):
    """A condition that holds only if `sync` names this server, or does not exist yet."""
    revision = "0"
    for found in client.range(path, serializable=False, retry=retry).get("kvs", []):
        revision = found["mod_revision"]
        sync = SyncState.from_node(revision, base64_decode(found["value"]))
        if not sync.matches(name, check_leader=True):
            logging.warning("fenced: %s may not take the lock, because %s has replaced it", name, sync.leader)
            revision = NO_SUCH_REVISION
    return {"key": base64_encode(path), "target": "MOD", "mod_revision": revision}


if __name__ == "__main__":
    if __version__ != PATRONI:
        raise SystemExit(f"the fence is made for Patroni {PATRONI}, not {__version__}")
    Etcd3Client.call_rpc = fenced_call
    Config._validate_and_adjust_timeouts = allow_short_lease
    main()
