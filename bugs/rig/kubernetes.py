"""Kubernetes' own API server and controllers. A script stands in for the scheduler and the kubelets."""

import http.client
import json
import re
import ssl
from typing import Any

from bugs.rig import Net, must, run, stage, wait_for

PROGRAMS = ["etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "openssl"]
PODS, TOKEN = "/api/v1/namespaces/keys/pods", "only-for-this-test"


def start_without_a_cluster(net: Net) -> None:
    """Starts the machines that are not pods."""
    # Each of these machines would serve metrics on the same port.
    for config in net.dir.glob("nodes/*/node.toml"):
        host = re.findall(r'api_listen = "(.*):', config.read_text())[0]
        config.write_text(config.read_text().replace("[::]", host))
    net.must("--offline", "sync")
    net.install_all()


class Cluster:
    def __init__(self, net: Net) -> None:
        self.net, root = net, net.root
        name = "-subj", "/CN=cluster", "-addext", "subjectAltName=IP:127.0.0.1"
        must(run("openssl", "req", "-x509", "-nodes", "-newkey", "rsa:2048", *name, "-keyout", root / "key", "-out", root / "crt"))
        (root / "tokens").write_text(f"{TOKEN},admin,admin,system:masters\n")
        server = {"server": "https://127.0.0.1:6443", "certificate-authority": f"{root}/crt"}
        config = {"clusters": [{"name": "c", "cluster": server}], "users": [{"name": "u", "user": {"token": TOKEN}}]}
        contexts = [{"name": "x", "context": {"cluster": "c", "user": "u"}}]
        (root / "config").write_text(json.dumps(config | {"contexts": contexts, "current-context": "x"}))
        self.tls = ssl.create_default_context(cafile=root / "crt")
        net.spawn("etcd", "etcd", "--data-dir", root / "etcd", "--unsafe-no-fsync")
        words = f"""--etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 192.0.2.1
            --tls-cert-file {root}/crt --tls-private-key-file {root}/key --token-auth-file {root}/tokens
            --service-account-issuer https://cluster.example --service-account-key-file {root}/key
            --service-account-signing-key-file {root}/key"""
        net.spawn("api", "kube-apiserver", *words.split())
        wait_for("the API server", lambda: self.ask("GET", "/readyz")[0] == 200)
        words = "--controllers=disruption,statefulset --leader-elect=false --secure-port=0"
        net.spawn("controllers", "kube-controller-manager", "--kubeconfig", root / "config", *words.split())
        self.kubectl("create", "namespace", "keys")
        self.kubectl("create", "serviceaccount", "default", "--namespace", "keys")

    def kubectl(self, *words: object) -> None:
        must(run("kubectl", "--kubeconfig", self.net.root / "config", "--cache-dir", self.net.root / "cache", *words))

    def ask(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        link = http.client.HTTPSConnection("127.0.0.1", 6443, timeout=20, context=self.tls)
        try:
            link.request(method, path, json.dumps(body) if body else None, {"Authorization": f"Bearer {TOKEN}", "Content-Type": kind})
            reply = link.getresponse()
            text = reply.read()
            return reply.status, json.loads(text) if text.startswith(b"{") else text
        except OSError:
            return 0, None
        finally:
            link.close()

    def pods(self) -> list[str]:
        return [it["metadata"]["name"] for it in self.ask("GET", PODS)[1]["items"]]

    def start(self, pod: str, is_ready: bool = True) -> None:
        self.ask("POST", f"{PODS}/{pod}/binding", {"metadata": {"name": pod}, "target": {"name": f"host-{pod}"}})
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}
        stage(self.ask("PATCH", f"{PODS}/{pod}/status", {"status": status})[0] == 200, f"{pod} runs")

    def has_stopped(self, pod: str) -> None:
        self.ask("DELETE", f"{PODS}/{pod}", {"gracePeriodSeconds": 0})

    def evicts(self, pod: str, is_trial: bool = False) -> bool:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        return self.ask("POST", f"{PODS}/{pod}/eviction" + "?dryRun=All" * is_trial, eviction)[0] == 201
