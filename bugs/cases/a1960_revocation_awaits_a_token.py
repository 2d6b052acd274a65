"""A machine that its neighbours still reach must enforce a revocation, whether or not its key's token answers."""

import time

from bugs.rig import (
    KEYBRAID,
    ROOT,
    Faults,
    Net,
    bug,
    deploy,
    diamond,
    must,
    rekey,
    run,
    scratch,
    stage,
    wait_for,
)

MODULE = ROOT / "crates/keybraid/tests/processes/hsm/module.c"
PATIENCE_S = 10


def put_key_in_a_token(net: Net, name: str) -> dict[str, str]:
    """Returns the machine's new environment. The token hangs while $HSM has a file `hang`."""
    folder = scratch()
    env = {
        "HSM": str(folder),
        "SOFTHSM2_CONF": f"{folder}/conf",
        "XDG_STATE_HOME": str(folder),
    }
    in_reach = ["env", *(f"{key}={value}" for key, value in env.items())]
    (folder / "tokens").mkdir()
    (folder / "conf").write_text(f"directories.tokendir = {folder}/tokens")
    (folder / "pin").write_text("918273")
    must(run("cc", "-shared", "-fPIC", MODULE, "-o", folder / "module.so"))
    must(
        run(
            *in_reach,
            "softhsm2-util",
            "--init-token",
            "--free",
            "--label=bank",
            "--pin=918273",
            "--so-pin=5555",
        )
    )
    net.stop(name)
    net[name].env = env
    net.start(name)
    net.settle()
    uri = f"pkcs11:token=bank;object={name}?module-path={folder}/module.so&pin-source={folder}/pin"
    request = must(
        run(*in_reach, KEYBRAID, "request", "--config", net[name].config, "--key", uri)
    )
    (folder / "csr").write_text(request.stdout)
    net.must("sign", folder / "csr", "--role", "node", "--out", folder / "node.pem")
    net.wait_for_clean_status()
    return env


@bug(
    "A1960",
    "fixed",
    seconds=40,
    programs=["cc", "softhsm2-util"],
)
def over_open_connections(control: bool) -> Faults:
    """In the control, the token answers."""
    with deploy(diamond(west=("alice", "carol", "dave"))) as net:
        folder = put_key_in_a_token(net, "west")["HSM"]
        alice, bob, carol, dave = map(net.client, ("alice", "bob", "carol", "dave"))
        wait_for(
            "open connections", lambda: rekey(alice, bob) == rekey(carol, dave) == "ok"
        )
        waiting = carol.issue("dave")
        if not control:
            must(run("touch", f"{folder}/hang"))
        for name in "alice", "dave":
            net.admin("revoke", name)
        wait_for("east to hear", lambda: not bob.call("dave", "enc_keys").keys)
        stage(control or (alice.link and dave.link), "their connections are open")
        time.sleep(PATIENCE_S)
        if alice.insist("bob", "enc_keys", seconds=3).keys:
            yield f"a revoked master still gets keys {PATIENCE_S} s after the other nodes have heard"
        if dave.collect("carol", waiting, seconds=3) == "ok":
            yield "a revoked slave still collects a key from a master at his node"
