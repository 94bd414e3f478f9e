package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

// Limits of both HTTP servers.
const (
	maxHeaderBytes    = 16 << 10
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
	// stopTimeout is how long open requests may take once the gateway stops.
	stopTimeout = 5 * time.Second
)

// runServer serves at server.Addr, with TLS if the server has a TLSConfig, until ctx and every handler have ended.
func (g *gateway) runServer(ctx context.Context, server *http.Server, maxConnections int) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", server.Addr)
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, maxConnections)
	// Each handler holds a read lock, since Server.Close does not wait for them.
	var handlers sync.RWMutex
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !handlers.TryRLock() {
			panic(http.ErrAbortHandler)
		}
		defer handlers.RUnlock()
		handler.ServeHTTP(response, request)
	})
	server.MaxHeaderBytes, server.ReadHeaderTimeout, server.IdleTimeout = maxHeaderBytes, readHeaderTimeout, idleTimeout
	server.ErrorLog = slog.NewLogLogger(g.logger.Handler(), slog.LevelDebug) // Any client could fill the log.
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	g.logger.Info("listening", "address", listener.Addr().String(), "tls", server.TLSConfig != nil)
	failure := make(chan error, 1)
	go func() {
		if server.TLSConfig != nil {
			failure <- server.ServeTLS(listener, "", "")
		} else {
			failure <- server.Serve(listener)
		}
	}()
	select {
	case err = <-failure:
	case <-ctx.Done():
	}
	stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if server.Shutdown(stopContext) != nil {
		err = errors.Join(err, server.Close())
	}
	handlers.Lock()
	return err
}
