"""Rekeys through a Keybraid cluster with the unmodified etsi-qkd-014-client package.

Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.
"""

import base64
import sys

import second_fetch
from etsi_qkd_014_client import QKD014Client


def client(ca: str, port: str, cert: str, key: str) -> QKD014Client:
    return QKD014Client(f"localhost:{port}", cert, key, ca)


def main(ca: str, *ends: str) -> None:
    alice, bob = client(ca, *ends[:3]), client(ca, *ends[3:])

    code, status = alice.get_status("bob")
    assert code == 200, status
    assert (status.master_sae_id, status.slave_sae_id) == ("alice", "bob")

    def rekey(sizes: list[int], **options: int) -> None:
        code, issued = alice.get_key("bob", **options)
        assert code == 200, issued
        assert [len(base64.b64decode(key.key)) for key in issued.keys] == sizes

        def fetch() -> bool:
            code, reply = bob.get_key_with_key_IDs("alice", [key.key_id for key in issued.keys])
            if code != 200:
                assert (code, reply.message) == (400, "one or more keys specified are not found on KME")
                return False
            assert [vars(key) for key in reply.keys] == [vars(key) for key in issued.keys]
            return True

        paths = [f"/api/v1/keys/alice/dec_keys?key_ID={key.key_id}" for key in issued.keys]
        second_fetch.check(fetch, paths, ca, *ends[3:])

    # With no options the package sends a GET, and with any a POST.
    rekey([32])
    rekey([64, 64, 64], number=3, size=512)

    code, error = alice.get_key("bob", size=257)
    assert (code, error.message) == (400, "size shall be a multiple of 8")
    code, error = alice.get_key("bob", extension_mandatory={"abc_route": "direct"})
    assert code == 400
    assert error.message == "not all extension_mandatory parameters are supported"
    print("both ends got the same keys")


if __name__ == "__main__":
    main(*sys.argv[1:])
