"""The rejected transports of journal/client-transport.md, reduced to buffered replies.

Either would replace about 300 lines, but its import is most of a sandbox's cost.
"""

from forkline.client import delivery
from forkline.client.connection_pool import ApiReply
from forkline.client.exchange import classify_exchange_error, classify_reply


class LibraryPool:
    async def send(self, url, request, on_send=lambda url: None):
        on_send(url)
        headers = {"Content-Type": request.content_type}
        try:
            status, body = await self.exchange(request, url + request.path, headers)
        except self.error_class as error:
            return classify_exchange_error(url, ConnectionError(error))
        return ApiReply(url, body) if status < 300 else classify_reply(url, status, {}, body)


class AiohttpPool(LibraryPool):
    def __init__(self, options):
        import aiohttp

        self.error_class = aiohttp.ClientError
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), cookie_jar=aiohttp.DummyCookieJar()
        )
        self.close = self._session.close

    async def exchange(self, request, url, headers):
        call = self._session.request(request.method, url, data=request.body, headers=headers)
        async with call as response:
            return response.status, await response.read()


class HttpxPool(LibraryPool):
    def __init__(self, options):
        import httpx

        self.error_class = httpx.TransportError
        # The measurement uses no TLS, so httpx is spared loading the authorities.
        self._client = httpx.AsyncClient(verify=False, timeout=30)
        self.close = self._client.aclose

    async def exchange(self, request, url, headers):
        reply = await self._client.request(
            request.method, url, content=request.body, headers=headers
        )
        return reply.status_code, reply.content


def install_pool(library):
    """Make new clients use `library`."""
    delivery.ConnectionPool = {"aiohttp": AiohttpPool, "httpx": HttpxPool}[library]
