"""Saves and restores the ledger of a Cluster, as docs/ledger-administrator.md describes."""
import shutil, signal


def save_backup(cluster):
    cluster.run_command("ledger", "backup", "--out", "ledger.backup")


def restore_backup(cluster):
    for node_id, node in cluster.ledger_nodes.items():
        node.stop(signal.SIGKILL)
        shutil.rmtree("%s/devnet/ledger-%d" % (cluster.directory, node_id))
    cluster.run_command("ledger", "restore", "--node-key", "devnet/ledger-1.key", "--data-directory", "devnet/ledger-1", "ledger.backup")
    for node_id in cluster.ledger_nodes:
        cluster.start_ledger_node(node_id)
