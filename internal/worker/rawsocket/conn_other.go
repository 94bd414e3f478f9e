//go:build !linux

package rawsocket

import "net"

func wrapConn(conn net.Conn) net.Conn { return conn }
