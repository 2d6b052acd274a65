"""The disruption budget, under Kubernetes' own controllers. The script stands in for the scheduler and the kubelets."""

import http.client
import json
import ssl
import time
from typing import Any

from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    must,
    run,
    small,
    stage,
    wait_for,
    within,
)

PROGRAMS = ["etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "openssl"]
PODS, TOKEN = "/api/v1/namespaces/keys/pods", "only-for-this-test"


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


@bug("S2730", "fixed", seconds=40, root=True, programs=PROGRAMS)
def before_the_first_is_made_again(control: bool) -> Faults:
    """A quota delays the new pod. The control has an integer `minAvailable` in the budget."""
    with Net() as net:
        net.file.write_text(small().text())
        must(run(KEYBRAID, "bundle", net.file, "--dir", net.dir, "--standbys", "--kubernetes", "keys"))
        if control:
            budget = net.dir / "kubernetes/keys.yaml"
            budget.write_text(budget.read_text().replace("maxUnavailable: 1", "minAvailable: 5"))
        cluster = Cluster(net)
        cluster.kubectl("apply", "--server-side", "--force-conflicts", "-k", net.dir)
        wait_for("the pods", lambda: len(cluster.pods()) == 7)
        for pod in cluster.pods():
            cluster.start(pod)
        wait_for("the first eviction", lambda: cluster.evicts("west-0"))
        time.sleep(1)
        stage(not cluster.evicts("west-standby-0"), "the partner stays while the first pod is stopping")

        full = {"hard": {"pods": "6"}, "used": {"pods": "6"}}
        quotas = "/api/v1/namespaces/keys/resourcequotas"
        cluster.ask("POST", quotas, {"metadata": {"name": "full"}, "spec": {"hard": full["hard"]}})
        cluster.ask("PATCH", f"{quotas}/full/status", {"status": full})
        time.sleep(1)
        cluster.has_stopped("west-0")
        time.sleep(2)
        stage("west-0" not in cluster.pods(), "the new pod is delayed")
        if within(3, lambda: cluster.evicts("west-standby-0")):
            yield "west's standby was evicted while west had no pod"
