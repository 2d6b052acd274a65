"""The Python client, as test_clients.py drives it."""

import sys

from keybraid import BadCredentials, Client, Key, NoAnswer, Refused, Rejected


def listed(keys: list[Key]) -> str:
    return " ".join([f"keys {keys[0].shielded} {keys[0].possible_repeat}", *(f"{key.id}:{key.bytes.hex()}" for key in keys)])


def answer(client: Client, verb: str, peer: str, *rest: str) -> str:
    try:
        if verb == "new":
            return listed(client.new_keys(peer, int(rest[0]), bits=int(rest[1]), shielded=rest[2] == "true"))
        if verb == "collect":
            return listed(client.collect_keys(peer, rest))
        status = client.status(peer)
        return f"status {status['slave_SAE_ID']} {status['key_size']}"
    except Refused as refusal:
        return f"refused {refusal.reason}"
    except Rejected as rejection:
        return f"rejected {rejection.status}"
    except NoAnswer as silence:
        return f"no-answer {silence.is_temporary}"


def main(url: str, ca: str, cert: str, key: str, deadline_ms: str) -> None:
    try:
        client = Client(url, ca=ca, cert=cert, key=key, deadline=int(deadline_ms) / 1000)
    except BadCredentials:
        print("bad-credentials")
        return
    with client:
        print("ready", flush=True)
        for line in sys.stdin:
            print(answer(client, *line.split()), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
