"""HTTP/1.1 over TCP and TLS. It knows no route: `context.HttpApplication` decides on requests."""
