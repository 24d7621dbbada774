package pb

// CountVoters returns the size of the smaller half of the configuration. A move that replaces a voter does not change it.
func (d *Descriptor) CountVoters() int {
	var oldCount, newCount int
	for _, member := range d.GetMembers() {
		if member.Role == Role_ROLE_VOTER || member.Role == Role_ROLE_OUTGOING_VOTER {
			oldCount++
		}
		if member.Role == Role_ROLE_VOTER || member.Role == Role_ROLE_INCOMING_VOTER {
			newCount++
		}
	}
	return min(oldCount, newCount)
}

// CountToleratedFailures returns how many voters may fail while a quorum remains. It is 1 for fewer than three voters too.
func (d *Descriptor) CountToleratedFailures() int { return max((d.CountVoters()-1)/2, 1) }

// HasQuorum reports whether the available voters are a majority in each half of the configuration.
func (d *Descriptor) HasQuorum(isAvailable func(*Member) bool) bool {
	hasMajority := func(exclusiveRole Role) bool {
		margin := 0
		for _, member := range d.Members {
			switch {
			case member.Role != Role_ROLE_VOTER && member.Role != exclusiveRole:
			case isAvailable(member):
				margin++
			default:
				margin--
			}
		}
		return margin > 0
	}
	return hasMajority(Role_ROLE_INCOMING_VOTER) && hasMajority(Role_ROLE_OUTGOING_VOTER)
}
