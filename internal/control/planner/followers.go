package planner

import "slices"

// A leader sends each write at once only to its active followers: the voters whose IDs follow its own, cyclically
// (group.Environment.rankFollower). The fewer it has over all its partitions, the more appends share a packet and a sync.
//
// The dispersion of a node sums 1 + 1/2 + ... + 1/k over its active followers, where k counts the partitions in which the
// follower is active. So it falls with every leadership that joins a larger group, and not only with the last of a group.
//
// Both the leader balance and the grouping lower one cost, the squares of the leader loads plus dispersionWeight times
// the dispersions. That keeps them from undoing each other's transfers.

const (
	// dispersionWeight is below the least gain of a balancing transfer of an average partition, which is 2.
	dispersionWeight = 1.5
	// minGainPerTransfer keeps errors in size estimates from reversing a chain.
	minGainPerTransfer = 0.02
	// The limits of a search for one chain, and of the transfers in one plan.
	maxChainLength       = 12
	maxChainSearchSize   = 256
	maxGroupingTransfers = 100
)

// isActiveFollower reports whether the voter at index is active while the one at leaderIndex leads.
func (c *copyset) isActiveFollower(leaderIndex, index int) bool {
	return (index-leaderIndex-1+len(c.voters))%len(c.voters) < len(c.voters)/2
}

// recordFollowers adds delta leaderships of c to n.
func (n *node) recordFollowers(c *copyset, delta int) {
	leaderIndex := slices.Index(c.voters, n)
	for i, follower := range c.voters {
		if c.isSystem || !c.isActiveFollower(leaderIndex, i) {
			continue
		}
		if index := slices.IndexFunc(n.followers, func(known peer) bool { return known.node == follower }); index >= 0 {
			n.followers[index].sharedCount += delta
		} else {
			n.followers = append(n.followers, peer{follower, delta})
		}
	}
}

// computeDispersionChange returns how the dispersion of n changes if it gains a leadership of gained and loses one of lost.
// Either may be nil.
func (m *model) computeDispersionChange(n *node, gained, lost *copyset) (change float64) {
	isActive := func(c *copyset, follower *node) bool {
		if c == nil {
			return false
		}
		index := slices.Index(c.voters, follower)
		return index >= 0 && c.isActiveFollower(slices.Index(c.voters, n), index)
	}
	addShares := func(c, other *copyset, offset int, sign float64) {
		leaderIndex := slices.Index(c.voters, n)
		for i, follower := range c.voters {
			if !c.isActiveFollower(leaderIndex, i) || isActive(other, follower) {
				continue
			}
			count := offset
			for _, known := range n.followers {
				if known.node == follower {
					count += known.sharedCount
				}
			}
			change += sign / float64(count)
		}
	}
	if gained != nil {
		addShares(gained, lost, 1, 1)
	}
	if lost != nil {
		addShares(lost, gained, 0, -1)
	}
	return change / float64(m.dataVoterCount/2)
}

// costChange is the effect of transfers on the two parts of the cost.
type costChange struct {
	dispersion, squaredLoad float64
}

func (c costChange) add(other costChange) costChange {
	return costChange{c.dispersion + other.dispersion, c.squaredLoad + other.squaredLoad}
}

func (c costChange) getTotal() float64 { return c.squaredLoad + dispersionWeight*c.dispersion }

// computeChange returns the effect on n of gaining one leadership and losing another. Either may be zero.
func (m *model) computeChange(n *node, gained, lost leadership) costChange {
	getCopyset := func(l leadership) *copyset {
		if l.partition == nil {
			return nil
		}
		return l.copyset
	}
	load := n.leaderLoad + gained.work - lost.work
	return costChange{m.computeDispersionChange(n, getCopyset(gained), getCopyset(lost)), load*load - n.leaderLoad*n.leaderLoad}
}

func (m *model) computeTransferChange(l leadership, to *node) costChange {
	return m.computeChange(l.leader, leadership{}, l).add(m.computeChange(to, l, leadership{}))
}

// chainLink is a transfer in a chain, in which each node that gains a leadership loses another. A single transfer
// between equally loaded nodes would raise the cost.
type chainLink struct {
	leadership
	to *node
	// previous is nil for the first link, and first is that link's leadership.
	previous *chainLink
	first    leadership
	length   int
	// inner is the change on the nodes between the first and `to`.
	inner costChange
}

// planFollowerGrouping plans chains of transfers that leave the nodes fewer active followers, and no worse balanced.
func (m *model) planFollowerGrouping(leaderships []leadership) {
	for _, l := range leaderships {
		isSteady := !l.isBusy && l.hotRate == 0 && !slices.ContainsFunc(l.voters, func(n *node) bool { return !n.isTarget() || len(n.CutPeerIDs) > 0 })
		// The partitions of one copyset have the same effect on the dispersion.
		if isSteady && !slices.ContainsFunc(l.leader.transferable, func(other leadership) bool { return other.copyset == l.copyset }) {
			l.leader.transferable = append(l.leader.transferable, l)
		}
	}
	buffer := make([]chainLink, maxChainSearchSize)
	for _, n := range m.liveNodes {
		if len(m.actions) >= maxGroupingTransfers {
			return
		}
		if len(n.followers) > m.dataVoterCount/2 {
			for link := m.findChain(n, buffer); link != nil; link = link.previous {
				m.transfer(link.leadership, link.to, "follower grouping")
			}
		}
	}
}

// findChain searches breadth first from start, and returns the last link of a chain that lowers the dispersion and the cost, or nil.
func (m *model) findChain(start *node, buffer []chainLink) *chainLink {
	start.searchStart = start
	links := buffer[:1]
	links[0] = chainLink{to: start}
	for i := 0; i < len(links) && links[i].length < maxChainLength; i++ {
		last := &links[i]
		for _, l := range last.to.transferable {
			if l.isBusy || last.to.transferCount >= maxTransfersPerNode {
				continue
			}
			next := chainLink{leadership: l, first: l, length: last.length + 1}
			if last.length > 0 {
				next.previous, next.first, next.inner = last, last.first, last.inner.add(m.computeChange(last.to, last.leadership, l))
			}
			open := next.inner.add(m.computeChange(start, leadership{}, next.first))
			for _, to := range l.voters {
				if to == last.to || (to != start && to.searchStart == start) || to.transferCount >= maxTransfersPerNode {
					continue
				}
				next.to = to
				change := open.add(m.computeChange(to, l, leadership{}))
				if to == start {
					change = next.inner.add(m.computeChange(start, l, next.first))
				}
				if minGain := minGainPerTransfer * float64(next.length); change.dispersion < -minGain && change.getTotal() < -minGain {
					return new(next)
				}
				// A cycle that lowers the dispersion has a start from which every prefix does.
				if to != start && change.dispersion < 0 && len(links) < maxChainSearchSize {
					to.searchStart, links = start, append(links, next)
				}
			}
		}
	}
	return nil
}
