"""Network files."""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from bugs.rig.devices import Devices

App = str | Mapping[str, object]
"""A name, or an application's table."""

SMALL_KM = {"west": (0, 0), "north": (5, 3), "south": (5, -3), "east": (10, 0)}


@dataclass(frozen=True)
class Link:
    a: str
    b: str
    kbps: float
    devices: Devices | None = None


@dataclass(frozen=True)
class Shape:
    apps: Mapping[str, Sequence[App] | None]
    """Each node's applications. A node with None only relays, as does any other end of a link."""
    links: Sequence[Link]
    standbys: Sequence[str] = ()
    at_km: Mapping[str, tuple[int, int]] = field(default_factory=dict)

    def text(self, new_host: Callable[[], str] | None = None) -> str:
        relays = {end: None for link in self.links for end in (link.a, link.b) if end not in self.apps}
        nodes = []
        for name, apps in {**self.apps, **relays}.items():
            node: dict[str, object] = {"name": name, "at_km": self.at_km.get(name), "apps": apps}
            node |= {"relay_only": apps is None or None, "host": new_host() if new_host else None}
            if name in self.standbys:
                node |= {"standby_host": new_host()} if new_host else {"standby": True}
            nodes.append(node)
        edges = [
            {"ends": [link.a, link.b], "kbps": link.kbps, "device": link.devices and link.devices.table()}
            for link in self.links
        ]
        return f'name = "n"\nnode = {toml(nodes)}\nlink = {toml(edges)}\n'


def toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{ " + ", ".join(f"{key} = {toml(each)}" for key, each in value.items() if each is not None) + " }"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def links(text: str, kbps: float) -> list[Link]:
    """From text such as "a-b b-c"."""
    return [Link(a, b, kbps) for a, b in (ends.split("-") for ends in text.split())]


def paths(kbps: float, *relays: str) -> list[Link]:
    """From west to east, through each relay."""
    return links(" ".join(f"west-{relay} {relay}-east" for relay in relays), kbps)


def diamond(
    kbps: float = 30, west: Sequence[App] = ("alice",), east: Sequence[App] = ("bob",), standbys: Sequence[str] = ()
) -> Shape:
    """West and east, joined through two relays. The sites come first, so they lead their links."""
    return Shape({"west": west, "east": east}, paths(kbps, "north", "south"), standbys)


def small(
    kbps: float = 30, west: Sequence[App] = ("alice",), east: Sequence[App] = ("bob",), standbys: Sequence[str] = ()
) -> Shape:
    """As `diamond`, but in the order and places of examples/small.toml, where the relays lead east's links."""
    apps = {"west": west, "north": None, "south": None, "east": east}
    return Shape(apps, paths(kbps, "north", "south"), standbys, SMALL_KM)


def sites(
    kbps: float = 40, west: Sequence[App] = ("alice",), east: Sequence[App] = ("bob",), standbys: Sequence[str] = ()
) -> Shape:
    """As `small`, but north and south can have applications, and the four lie in a row."""
    apps = {"west": west, "north": (), "south": (), "east": east}
    return Shape(apps, paths(kbps, "north", "south"), standbys, {name: (km, 0) for km, name in enumerate(apps)})


def pair(*devices: Devices, standbys: Sequence[str] = ()) -> Shape:
    """West and east, with one link."""
    return Shape({"west": ["alice"], "east": ["bob"]}, [Link("west", "east", it.kbps, it) for it in devices], standbys)


def ring(**apps: Sequence[App]) -> Shape:
    names = list(apps)
    return Shape(apps, [Link(a, b, 200) for a, b in zip(names, names[1:] + names[:1])])
