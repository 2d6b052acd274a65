"""A key that its master got with no mark must not be refused to its SKIP slave as single-path.

West has a standby and one neighbour, which is down as the key is issued. In the control west has a second neighbour.
"""

from bugs.rig import Faults, Shape, bug, deploy, links, stage, wait_for, within

ONE_NEIGHBOUR = "west-north north-east south-east north-south"


@bug("L1100", "fixed", seconds=25)
def beside_a_standby(control: bool) -> Faults:
    apps = {"west": ["alice", "anna"], "east": [], "north": [], "south": []}
    with deploy(Shape(apps, links(ONE_NEIGHBOUR + " west-south" * control, 100), ["west"])) as net:
        alice, anna = net.caller("alice"), net.caller("anna")
        alice.token = "the call"
        net.kill("north")
        issued = alice.insist("anna", "enc_keys")
        stage(issued.keys and not issued.marks, "a key with no mark")
        net.start("north")
        net.settle()
        within(10, lambda: (retry := alice.insist("anna", "enc_keys")).status == 200 and bool(retry.marks))
        path = f"/key/{issued.keys[0]['key_ID'].replace('-', '')}?remoteSystemID=alice"
        replies = []

        def is_answered() -> bool:
            replies.append(anna.ask("GET", path))
            return replies[-1].status in range(200, 500)

        wait_for("a final answer", is_answered)
        if replies[-1].status != 200:
            yield f"the master's key had no mark, and its slave got {replies[-1].status}"
