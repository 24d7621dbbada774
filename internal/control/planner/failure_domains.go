package planner

import "slices"

// noRack is the rack of a node that shares a rack with no other.
const noRack = -1

// zoneConflictWeight makes a shared zone outweigh any number of shared racks.
const zoneConflictWeight = 8

// domain identifies the failure domains of a node. Each field is equal for two nodes exactly if they share that domain.
type domain struct {
	zone, rack int
}

func (d domain) weighConflict(other domain) int {
	return toInt(other.zone == d.zone)*zoneConflictWeight + toInt(other.rack == d.rack && d.rack != noRack)
}

// assignDomains returns the domain of each of nodes.
func assignDomains(nodes []Node) []domain {
	zones, racks, domains := map[string]int{}, map[[2]string]int{}, make([]domain, len(nodes))
	for i, n := range nodes {
		if _, isKnown := zones[n.Zone]; !isKnown || n.Zone == "" {
			zones[n.Zone] = i
		}
		domains[i] = domain{zones[n.Zone], noRack}
		if key := [2]string{n.Zone, n.Rack}; n.Rack != "" {
			if _, isKnown := racks[key]; !isKnown {
				racks[key] = i
			}
			domains[i].rack = racks[key]
		}
	}
	return domains
}

// sampleDomains returns so many domains of nodes that one of them conflicts least with any set of voters.
func sampleDomains(nodes []*node) (sample []domain) {
	byZone := map[string][]domain{}
	for _, n := range nodes {
		known := byZone[n.Zone]
		isNew := !slices.ContainsFunc(known, func(d domain) bool { return d == n.domain || (d.rack == n.rack && d.rack != noRack) })
		if isNew && len(known) <= maxVoterCount && (len(known) > 0 || len(byZone) <= maxVoterCount) {
			byZone[n.Zone], sample = append(known, n.domain), append(sample, n.domain)
		}
	}
	return sample
}

// countVotersInZone counts the voters in zone that stay when from leaves.
func (c *copyset) countVotersInZone(from *node, zone int) (count int) {
	for _, other := range c.voters {
		if other != from && !other.IsEvacuated && other.zone == zone {
			count++
		}
	}
	return count
}

// weighConflicts sums the zones and racks that d shares with the voters that stay when from leaves.
func (c *copyset) weighConflicts(from *node, d domain) (weight int) {
	for _, other := range c.voters {
		if other != from && !other.IsEvacuated {
			weight += d.weighConflict(other.domain)
		}
	}
	return weight
}

// hasBetterDomain reports whether some live domain conflicts less than that of n with the voters that stay.
func (m *model) hasBetterDomain(p *partition, from, n *node) bool {
	weight := p.weighConflicts(from, n.domain)
	return weight > 0 && slices.ContainsFunc(m.liveDomains, func(d domain) bool { return p.weighConflicts(from, d) < weight })
}

// planDomainSeparation moves voters out of the zones and racks that they share with other voters.
func (m *model) planDomainSeparation() {
	for _, p := range m.partitions {
		if !m.canSend(p) || p.IsPinned || p.isDeferred || !p.isHealthy() {
			continue
		}
		var from *node
		for _, n := range p.voters {
			if m.hasBetterDomain(p, n, n) && (from == nil || p.compareRemovals(n, from) > 0) {
				from = n
			}
		}
		var to *node
		if from != nil {
			to = m.findTarget(p, from)
		}
		if to != nil && p.isSafeTarget(from, to) && m.canReceive(to) && p.weighConflicts(from, to.domain) < p.weighConflicts(from, from.domain) {
			m.move(p, from, to, "failure domain separation")
		} else {
			p.isDeferred = true
		}
	}
}
