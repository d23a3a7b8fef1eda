"""Builds tool.go, and runs it on a host of a Cluster."""
import json, os, subprocess


def build_tool(cluster):
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "tool.go")
    subprocess.run(["go", "build", "-o", cluster.get_path("tool"), source_path], check=True)


def start_tool(cluster, host, *arguments, stdout=subprocess.DEVNULL):
    return cluster.spawn(host, arguments, binary=cluster.get_path("tool"), stdout=stdout, stderr=subprocess.DEVNULL)
