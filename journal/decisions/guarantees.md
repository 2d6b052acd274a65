# Key held for critical pairs, and guaranteed rates

## Held key

[P47](../bugs/P47.md) showed that class order said nothing about stored key. A link now announces what it holds for higher ranks, and each shipment sees a level without that.
Floors, prices, rations and lot sizes then need no change. As one more floor, the key would have made a link look rich to the code that sizes lots, and never exhausted to the code that allows detours.

A remembered peak would refuse normal traffic after a long cut until half of it was back. So the mark rises with half of the level, and falls when critical stocks spend it.
