# K180: IPsec traffic left in clear while strongSwan was down

**Found by** the model that wrote the tunnel agent.

**Cause.** The only guard was strongSwan's own drop policy, which ends with it and at each `swanctl --load-all`.

**Fix.** The agent keeps an nftables table that drops a tunnel's traffic unless it is about to be encrypted. A blackhole route would also stop IKE where the subnets hold the far gateway,
and a lasting XFRM policy would stop traffic on its way to ESP in user space.

**Cost.** The agent needs `nft`. Packets that no tunnel takes pass one rule for each pair of subnets, twice. The rule for the kernel's own ESP, `rt ipsec exists`, has not been run with it.

**Test.** The last steps of `examples/ipsec.sh`.
