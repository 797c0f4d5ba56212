//! A real S3 server for one test: SeaweedFS.

use std::{
    fs::File,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Command,
};

use freshet_launch::{Process, free_address};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use tempfile::TempDir;

use crate::support::{eventually, spawn};

const CREDENTIALS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "not-a-secret")];

pub struct S3 {
    address: SocketAddr,
    _server: Process,
    _directory: TempDir,
}

impl S3 {
    pub const STORE: &str = "s3://freshet/cluster";

    pub fn start() -> S3 {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("weed");
        command.arg("server").arg(format!("-dir={}", directory.path().display())).current_dir(&directory);
        command.args([
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
        ]);
        command.args(["-volume.max=100", "-s3", "-s3.port.iceberg=0", "-s3.port.lance=0"]).envs(CREDENTIALS);
        let [.., filer, address] = ["master", "volume", "filer", "s3"].map(|service| {
            let (http, grpc) = (free_address().unwrap(), free_address().unwrap());
            command.args([format!("-{service}.port={}", http.port()), format!("-{service}.port.grpc={}", grpc.port())]);
            http
        });
        let log = File::create(directory.path().join("weed.log")).unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        let server = spawn(command);
        // A bucket is a directory of the filer, which asks for no signature.
        eventually("the bucket is made", || {
            request(filer, "POST /buckets/freshet/").filter(|reply| reply.contains(" 201 "))
        });
        eventually("S3 answers", || request(address, "GET /"));
        S3 { address, _server: server, _directory: directory }
    }

    pub fn bucket(&self) -> AmazonS3 {
        let configure = |builder: AmazonS3Builder, (name, value): (&str, String)| {
            builder.with_config(name.to_lowercase().parse().unwrap(), value)
        };
        self.environment().fold(AmazonS3Builder::new(), configure).with_bucket_name("freshet").build().unwrap()
    }

    pub fn environment(&self) -> impl Iterator<Item = (&str, String)> {
        let fixed = CREDENTIALS.into_iter().chain([("AWS_REGION", "us-east-1"), ("AWS_ALLOW_HTTP", "true")]);
        fixed
            .map(|(name, value)| (name, value.to_owned()))
            .chain([("AWS_ENDPOINT", format!("http://{}", self.address))])
    }
}

fn request(address: SocketAddr, method_and_path: &str) -> Option<String> {
    let (mut connection, mut reply) = (TcpStream::connect(address).ok()?, String::new());
    write!(connection, "{method_and_path} HTTP/1.0\r\nContent-Length: 0\r\n\r\n").ok()?;
    connection.read_to_string(&mut reply).ok().map(|_| reply)
}
