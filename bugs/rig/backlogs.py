"""Keys that nobody collects."""

from bugs.rig.net import Net

SLAVES = [f"slave{number}" for number in range(10)]


def leave_backlog(net: Net, master: str, keys: int, bits: int = 128) -> None:
    """Spreads them over `SLAVES`, who can hold 100,000 within the default quotas. Each call has a token."""
    client = net.caller(master)
    for call in range(keys // 128):
        client.token = call
        client.issue(SLAVES[call % len(SLAVES)], number=128, size=bits)
