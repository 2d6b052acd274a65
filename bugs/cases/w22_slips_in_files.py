"""Legal files and commands that are refused or misread. Each control gives its nearest ordinary form."""


from bugs.rig import Faults, bug, diamond, up

COMPOSED, DECOMPOSED = "zo\u00eb", "zoe\u0308"


@bug("W22", "open", "`enc_keys` does not", seconds=4)
def a_names_other_spelling(control: bool) -> Faults:
    name = COMPOSED if control else DECOMPOSED
    with up(diamond(east=["bob", COMPOSED])) as net:
        if net.client("alice").insist(name, "enc_keys").status != 200:
            yield "`enc_keys` does not find a slave by its other spelling"
