use freshet_net::{Event, Network};
use freshet_protocol::gateway::Request;
use freshet_protocol::{Message, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SECRET: [u8; 32] = [7; 32];

async fn listen() -> (Network, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (Network::tcp(Some(listener), SECRET), address)
}

fn message(number: u64) -> Message {
    Message::Request(Request::Sync(number))
}

/// The server's first event must be the message of a node that comes now.
async fn assert_nothing_was_heard(server: &mut Network, address: &str) {
    let mut node = Network::tcp(None, SECRET);
    node.send(&Peer::Dialed(address.into()), message(2));
    assert!(matches!(server.recv().await, Event::Message(_, received) if received == message(2)));
}

#[tokio::test]
async fn messages_arrive_in_order_and_can_be_answered() {
    let ((mut server, address), mut client) = (listen().await, Network::tcp(None, SECRET));
    (0..5000).for_each(|number| client.send(&Peer::Dialed(address.as_str().into()), message(number)));
    for number in 0..5000 {
        let Event::Message(peer, received) = server.recv().await else { panic!("the connection closed") };
        assert_eq!(received, message(number));
        if number == 4999 {
            server.send(&peer, message(0));
        }
    }
    assert!(matches!(client.recv().await, Event::Message(Peer::Dialed(_), reply) if reply == message(0)));
}

#[tokio::test]
async fn a_stranger_can_not_join_as_a_node() {
    let ((mut server, address), mut stranger) = (listen().await, Network::tcp(None, [8; 32]));
    stranger.send(&Peer::Dialed(address.as_str().into()), message(1));
    assert!(matches!(stranger.recv().await, Event::Closed(_)));
    assert_nothing_was_heard(&mut server, &address).await;
}

#[tokio::test]
async fn a_message_without_tls_is_not_heard() {
    let (mut server, address) = listen().await;
    let plain = postcard::to_stdvec(&message(1)).unwrap();
    let mut stream = TcpStream::connect(&address).await.unwrap();
    stream.write_all(&[&(plain.len() as u32).to_le_bytes()[..], &plain].concat()).await.unwrap();
    _ = stream.read_to_end(&mut Vec::new()).await;
    assert_nothing_was_heard(&mut server, &address).await;
}
