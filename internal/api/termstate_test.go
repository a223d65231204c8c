package api

func init() { calls = append(calls, Terms) }
