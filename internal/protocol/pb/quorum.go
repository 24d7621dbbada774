package pb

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
