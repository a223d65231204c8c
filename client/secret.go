package client

import "github.com/ferrowood/holdfast/internal/rpc"

// Secret derives a secret for one purpose from the operator's key, so that every machine with the
// config has the same one. It reveals nothing of the key, or of the secret for another purpose.
func (c *Client) Secret(purpose string) ([32]byte, error) {
	if !c.operator {
		return [32]byte{}, rpc.Errorf(Denied, "this config has no operator's key")
	}
	return c.rpc.Self().Secret("client secret: " + purpose), nil
}
