"""Checks what `bundle --kubernetes` writes against Kubernetes' schemas, applies it to a real API server, and then runs
it as a kubelet would.

Each pod gets a network and mounts of its own, its Secret read-only, its account, its user, its command and its probes.
Nothing schedules or evicts a pod. Needs root in a network namespace of its own, `keybraid` and `keybraidd` on the path,
kubectl, kube-apiserver, etcd and openssl.
"""

import base64
import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kubernetes_validate
import yaml  # type: ignore[import-untyped, unused-ignore]

NETWORK = Path(__file__).parent.parent / "examples/small.toml"
VERSIONS = "1.32", "1.37"
API_HOST, API_PORT = "10.14.0.1", 6443
Manifest = dict[str, Any]


def run(*command: str | Path, check: bool = True) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0 or not check, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


def wait_until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.25)


class Cluster:
    def __init__(self, root: Path) -> None:
        self.root, self.dir = root, root / "prod"
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.pods: dict[str, Manifest] = {}
        self.addresses: dict[str, str] = {}
        root.chmod(0o755)
        (root / "bin").mkdir()
        for program in "keybraid", "keybraidd":
            shutil.copy(shutil.which(program) or program, root / "bin")
        (root / "hosts").write_text("127.0.0.1 localhost\n")
        run("mount", "--bind", root / "hosts", "/etc/hosts")
        run("ip", "link", "add", "pods", "up", "type", "bridge")
        run("ip", "address", "add", f"{API_HOST}/24", "dev", "pods")

    def start_api_server(self) -> None:
        root = self.root
        name = "-subj", "/CN=kubernetes", "-addext", f"subjectAltName=IP:{API_HOST}"
        new = "openssl", "req", "-x509", "-nodes", "-newkey", "rsa:2048"
        run(*new, "-subj", "/CN=cluster", "-keyout", root / "ca.key", "-out", root / "ca.crt")
        signed = "-CA", root / "ca.crt", "-CAkey", root / "ca.key", "-addext", "basicConstraints=CA:FALSE"
        run(*new, *name, *signed, "-keyout", root / "api.key", "-out", root / "api.crt")
        (root / "tokens").write_text("only-for-this-test,admin,admin,system:masters\n")
        commands = {
            "etcd": f"--data-dir {root}/etcd --unsafe-no-fsync",
            "kube-apiserver": f"""--etcd-servers http://127.0.0.1:2379 --bind-address {API_HOST} --advertise-address {API_HOST}
                --tls-cert-file {root}/api.crt --tls-private-key-file {root}/api.key --client-ca-file {root}/ca.crt
                --token-auth-file {root}/tokens --authorization-mode RBAC --service-account-issuer https://cluster.example
                --service-account-key-file {root}/api.key --service-account-signing-key-file {root}/api.key""",
        }
        for program, words in commands.items():
            with (root / f"{program}.log").open("a") as log:
                self.running[program] = subprocess.Popen([program, *words.split()], stderr=log)
        wait_until("the API server is up", lambda: self.kubectl("get", "--raw", "/readyz", check=False) == "ok")
        self.kubectl("create", "namespace", "keys")

    def kubectl(self, *words: str | Path, check: bool = True) -> str:
        server = "--server", f"https://{API_HOST}:{API_PORT}", "--certificate-authority", self.root / "ca.crt"
        own = "--kubeconfig", "/dev/null", "--cache-dir", self.root / "cache", "--token", "only-for-this-test"
        return run("kubectl", *server, *own, "--namespace", "keys", *words, check=check)

    def secret(self, name: str) -> dict[str, str]:
        return dict(json.loads(self.kubectl("get", "secret", name, "--output", "json"))["data"])

    def apply(self) -> list[Manifest]:
        """A Secret's new files take the old ones' place at once, and no pod restarts."""
        self.kubectl("apply", "--server-side", "--force-conflicts", "-k", self.dir)
        manifests: list[Manifest] = list(yaml.safe_load_all(self.kubectl("kustomize", self.dir)))
        for manifest in manifests:
            name, namespace = manifest["metadata"]["name"], manifest["metadata"]["namespace"]
            if manifest["kind"] == "StatefulSet":
                self.pods[name] = manifest["spec"]["template"]["spec"]
                address = self.addresses.setdefault(name, f"10.14.0.{len(self.addresses) + 2}")
                with (self.root / "hosts").open("a") as hosts:
                    print(address, f"{name}-0.{manifest['spec']['serviceName']}.{namespace}.svc", file=hosts)
            elif manifest["kind"] == "Secret":
                self.deliver(name)
        return manifests

    def deliver(self, name: str) -> None:
        secret, files = self.root / "secrets" / name, self.secret(name)
        generation = secret / f"..{time.monotonic_ns()}"
        generation.mkdir(parents=True)
        for key, text in files.items():
            (generation / key).write_bytes(base64.b64decode(text))
        (secret / "..next").symlink_to(generation.name)
        (secret / "..next").rename(secret / "..data")
        for key in files.keys() - os.listdir(secret):
            (secret / key).symlink_to(f"..data/{key}")

    def start(self, name: str) -> None:
        pod, volume = self.pods[name], self.root / "volumes" / name
        (container,), user = pod["containers"], pod["securityContext"]["runAsUser"]
        volume.mkdir(parents=True, exist_ok=True)
        os.chown(volume, user, user)
        secrets = {it["name"]: self.root / "secrets" / it["secret"]["secretName"] for it in pod["volumes"] if "secret" in it}
        # The mounts' places are made in the pod's own root, which has only this machine's programs besides.
        own = Path(tempfile.mkdtemp(dir=self.root))
        own.chmod(0o755)
        mounts = [(Path(place), place, True) for place in ("/usr", "/lib", "/lib64", "/dev", "/proc") if Path(place).exists()]
        mounts += [(self.root / "bin", "/opt", True)]
        mounts += [(secrets.get(it["name"], volume), it["mountPath"], it.get("readOnly", False)) for it in container["volumeMounts"]]
        env = [f"{it['name']}={it['value']}" for it in container.get("env", [])]
        env += [f"KUBERNETES_SERVICE_HOST={API_HOST}", f"KUBERNETES_SERVICE_PORT={API_PORT}"]
        self.deliver(name)
        if pod.get("automountServiceAccountToken", True):
            account = self.root / "accounts" / name
            account.mkdir(parents=True, exist_ok=True)
            (account / "token").write_text(self.kubectl("create", "token", pod["serviceAccountName"]))
            (account / "namespace").write_text("keys")
            shutil.copy(self.root / "ca.crt", account)
            mounts += [(account, "/var/run/secrets/kubernetes.io/serviceaccount", True)]
        steps = [f"mkdir -p {own}{place} && mount --bind -o {'ro' if is_read_only else 'rw'} {source} {own}{place}" for source, place, is_read_only in mounts]
        steps += [f"touch {own}/etc/hosts && mount --bind {self.root}/hosts {own}/etc/hosts", "read -r _", "ip link set lo up"]
        steps += [f"ip address add {self.addresses[name]}/24 dev eth0", "ip link set eth0 up"]
        script = "echo\n" + "\n".join(steps) + f'\nexec chroot --userspec {user}:{user} {own} /usr/bin/env PATH=/opt:/usr/bin "$@"'
        with (self.root / f"{name}.log").open("a") as log:
            command = ["unshare", "--net", "--mount", "sh", "-ec", script, "-", *env, *container["command"]]
            process = self.running[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        assert process.stdin and process.stdout and process.stdout.readline()
        # The same hardware address as before, so that nobody's ARP cache misleads it.
        hardware = f"02:00:00:00:00:{self.addresses[name].split('.')[-1]:0>2}"
        run("ip", "link", "add", f"pod{process.pid}", "up", "master", "pods", "type", "veth", "peer", "eth0", "address", hardware, "netns", str(process.pid))
        process.stdin.write(b"\n")
        process.stdin.close()

    def kill(self, name: str) -> None:
        with self.running.pop(name) as process:
            process.kill()

    def stop(self) -> None:
        for name in list(self.running):
            self.kill(name)

    def passes(self, name: str, probe: str) -> bool:
        (container,) = self.pods[name]["containers"]
        call = container[probe]["httpGet"]
        (port,) = (it["containerPort"] for it in container["ports"] if it["name"] == call["port"])
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.addresses[name]}:{port}{call['path']}", timeout=5):
                return True
        except OSError:
            return False

    def admin(self, *arguments: str | Path) -> None:
        run("keybraid", "admin", "--dir", self.dir, *arguments)

    def status(self) -> Manifest:
        status: Manifest = json.loads(run("keybraid", "status", "--dir", self.dir, "--seconds", "1", "--json", check=False))
        return status

    def key(self, caller: str, pod: str, *arguments: str) -> str:
        files = "--ca", self.dir / "ca.pem", "--cert", self.dir / f"apps/{caller}.pem", "--key", self.dir / f"apps/{caller}.key"
        return run("keybraid", "key", "--url", f"https://{pod}-0.keybraid.keys.svc:14014", *files, *arguments, check=False)


class Kubernetes(unittest.TestCase):
    def test_the_manifests_are_valid_and_a_pod_that_loses_its_volume_after_a_renewal_comes_back(self) -> None:
        cluster = Cluster(Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.addCleanup(cluster.stop)
        cluster.start_api_server()
        run("keybraid", "bundle", NETWORK, "--dir", cluster.dir, "--standbys", "--kubernetes", "keys")
        manifests = cluster.apply()
        for version in VERSIONS:
            for manifest in manifests:
                kubernetes_validate.validate(manifest, version, strict=True)
        with self.assertRaises(kubernetes_validate.ValidationError):
            kubernetes_validate.validate({**manifests[-1], "spec": {"maxUnavailble": 1}}, VERSIONS[0], strict=True)
        self.assertEqual(set(cluster.pods), {"west", "west-standby", "east", "east-standby", "north", "south", "link-simulator"})

        # Alone, a machine lives, but may not count towards the budget.
        cluster.start("west")
        wait_until("west has started", lambda: cluster.passes("west", "startupProbe") and cluster.passes("west", "livenessProbe"))
        self.assertFalse(cluster.passes("west", "readinessProbe"))
        for name in cluster.pods.keys() - {"west"}:
            cluster.start(name)

        def are_all_ready() -> bool:
            return all(cluster.passes(name, "readinessProbe") for name in cluster.pods.keys() - {"link-simulator"})

        def rekeys() -> bool:
            key = cluster.key("alice", "west", "new", "bob")
            return bool(key) and key == cluster.key("bob", "east", "collect", "alice", key.split()[0])

        def stale_bundles() -> list[str]:
            return [line for line in cluster.status()["warnings"] if "bundle" in line]

        wait_until("all are ready", are_all_ready)
        wait_until("a pair rekeys", rekeys)
        may = ["auth", "can-i", "--as", "system:serviceaccount:keys:keybraid-west", "get"]
        self.assertEqual([cluster.kubectl(*may, f"secret/{it}", check=False) for it in ("west", "east")], ["yes\n", "no\n"])

        def has_saved_its_certificate() -> bool:
            return base64.b64decode(cluster.secret("west")["node.pem"]) == (cluster.dir / "nodes/west/node.pem").read_bytes()

        def come_back_with_no_volume() -> None:
            wait_until("west has saved its renewal", has_saved_its_certificate)
            cluster.kill("west")
            shutil.rmtree(cluster.root / "volumes/west")
            cluster.start("west")
            wait_until("west is back", are_all_ready)
            wait_until("a pair rekeys at west", rekeys)
            wait_until("west has its cover", lambda: cluster.status()["nodes"][0]["covered"])

        old = shutil.copy(cluster.dir / "nodes/west/node.pem", cluster.root)
        cluster.admin("renew", "--node", "west")
        cluster.admin("revoke-cert", old)
        wait_until("status says that the mounts are behind", stale_bundles)
        come_back_with_no_volume()
        cluster.deliver("west-standby")
        wait_until("status says so no more", lambda: not stale_bundles())

        # A kubelet delivers a changed Secret to a running pod too.
        for step in ["add-ca"], ["renew"], ["drop-old-cas", "--yes"]:
            wait_until("west has saved its CAs", lambda: base64.b64decode(cluster.secret("west")["ca.pem"]) == (cluster.dir / "ca.pem").read_bytes())
            cluster.deliver("west")
            cluster.admin(*step)
            wait_until("west has saved its renewal", has_saved_its_certificate)
        come_back_with_no_volume()

        cluster.admin("add-standby", "north", "--host", "north-2-0.keybraid.keys.svc")
        cluster.apply()
        cluster.start("north-2")
        wait_until("a new machine is ready", are_all_ready)
