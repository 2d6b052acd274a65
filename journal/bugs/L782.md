# L782: a fire at a site with a standby loses its tokens and the keys within it, where a site with one machine loses nothing

**Known issue.** A fire at a site with a standby loses its tokens and the keys within it, where a site with one machine loses nothing.

**Found by** a model reading the journal against the code.
