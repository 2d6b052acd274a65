"""Rekeys through a Keybraid cluster with the unmodified etsi-qkd-014-client package.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
"""

import base64
import sys

from etsi_qkd_014_client import QKD014Client


def client(ca: str, port: str, cert: str, key: str) -> QKD014Client:
    return QKD014Client(f"localhost:{port}", cert, key, ca)


def main(ca: str, *ends: str) -> None:
    alice, bob = client(ca, *ends[:3]), client(ca, *ends[3:])

    code, status = alice.get_status("bob")
    assert code == 200, status
    assert (status.master_sae_id, status.slave_sae_id) == ("alice", "bob")

    # With no options the package sends a GET, and with any a POST.
    for options, sizes in [({}, [32]), ({"number": 3, "size": 512}, [64, 64, 64])]:
        code, issued = alice.get_key("bob", **options)
        assert code == 200, issued
        assert [len(base64.b64decode(key.key)) for key in issued.keys] == sizes
        ids = [key.key_id for key in issued.keys]

        code, collected = bob.get_key_with_key_IDs("alice", ids)
        assert code == 200, collected
        assert [vars(key) for key in collected.keys] == [vars(k) for k in issued.keys]

        code, error = bob.get_key_with_key_IDs("alice", ids)
        assert code == 400, code
        assert error.message == "one or more keys specified are not found on KME"

    code, error = alice.get_key("bob", size=257)
    assert (code, error.message) == (400, "size shall be a multiple of 8")
    code, error = alice.get_key("bob", extension_mandatory={"abc_route": "direct"})
    assert code == 400
    assert error.message == "not all extension_mandatory parameters are supported"
    print("both ends got the same keys")


if __name__ == "__main__":
    main(*sys.argv[1:])
