package disk

// OpenFileLimit returns zero, as Windows sets no limit that a keeper could meet.
func OpenFileLimit() int { return 0 }
